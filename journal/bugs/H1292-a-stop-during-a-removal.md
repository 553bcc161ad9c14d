# H1292: A stop during a removal made the next start rewrite the whole disk

- **Found by** an independent test of the store. A start took 17 to 27 s where it otherwise took 0.1 s, and the log was then written again under `chunks/`.
- **Cause.** A removal takes a replica's recorded length away before its file. A start took a listed replica with no length for damage, and threw the whole shelf away, with a sync for each file.
- **Fix.** The start reads that replica's list, which shows its length. Only if the list is damaged too does it give the shelf up, and then with one sync for the marks and one for the lists.
- **What is left.** Every start still counts the segments that aren't on the shelf as due for erasing, since an index doesn't show whether its segment has bytes of a removed replica.
- **Cost.** One read at such a start.
- **Test.** `a_stop_during_a_removal_leaves_the_shelf_as_it_is`.
