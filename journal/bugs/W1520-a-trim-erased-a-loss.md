# W1520: A trim erases a loss that left no void, and readers pass it

- **Found by** an independent test of the operator's tools. Five records were lost past the end of an old image, beside two wiped disks. After the give-up, a cursor and a window stopped with `Lost`. Once the chunk had been trimmed, both passed the loss with no error. Readers by number and by bare offset still failed.
- **Cause.** `loss_from` excuses a loss below the file's start, and counts on `Trimmed`. But `trimmed_to` is the end of the records that were left, which is just where the cursor stands. The trimmed stamps likewise know only of those records. By the code, it is the same for any loss at a chunk's end with no void.
- **The fix to try.** From level 4, when a trim takes a chunk that has a loss, set `trimmed_to` to the chunk's end, and mark its last stamp as unknown.
- **Test.** `a_trim_does_not_hide_what_was_given_up_on_after_an_old_image`, which is expected to fail.
