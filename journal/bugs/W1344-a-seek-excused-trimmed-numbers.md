# W1344: A seek or a commit among a wide file's trimmed numbers passed them

- **Found by** an independent test of the catalog.
- **How it showed.** `consumer seek --to-number` took a number that `cat` refused, and `consume` then gave 2,694 of 3,499 records with no warning. A Kafka group that committed the file's first number was moved past 830 stored records.
- **Cause.** Every move of a consumer recorded the file's trim as known, which is meant only for one that starts at the beginning. A seek was refused only below the first stored number, and a wide file's trimmed numbers go on above that.
- **Fix.** A seek to a number or to the end is refused below the highest trimmed number. It looks again at what the move recorded, so a trim in between is reported too. From level 4 a group's commit among those numbers excuses no trim. Until then the leader stores it as the number before the file's first, which is as far out of range. It can't if number 0 is still stored, or a leap lies among the gaps.
- **Tests.** `neither_a_seek_nor_a_commit_among_the_gaps_excuses_their_trim`.
- **Cost.** A seek makes one more request. The check of a seek is the client's, since a seek to a time sends the same change, and may start among the gaps.
