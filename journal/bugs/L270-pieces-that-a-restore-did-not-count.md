# L270: After a restore, a drain gave up pieces that the catalog didn't list

- **Found by** an independent test of the operator's tools.
- **How it showed.** With under nine servers, chunks that had been coded since the backup couldn't be read, and their servers were called drained at once.
- **Cause.** The catalog could take pieces back only all nine together, and a drain counted only what the table listed.
- **Fix.** At level 2 it takes back as few as six. At every level, `server drain` waits for the disk's audit, and for any unlisted replica or piece there whose chunk can't be read from verified holders. That also covers the last copy that L203's fix keeps a draining disk from adopting.
- **Cost.** A drain waits for one audit.
- **Test.** `a_restored_catalog_takes_back_pieces_with_under_nine_servers` and `a_drain_waits_for_pieces_that_a_restored_catalog_cannot_list`.
