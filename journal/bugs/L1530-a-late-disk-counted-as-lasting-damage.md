# L1530: A disk that was only away counted as lasting damage

- **Found by** an independent test of [H1451](H1451-one-damaged-disk-held-up-a-seal.md), before any release had it.
- **How it showed.** On real processes, a lease's three servers stopped. One came back as a fresh image, and one with zeros at the end of its log. The third disk was sound, but its server restarted with an empty file system mounted in its place, or was forgotten by mistake.
  `cat` exited 0 without an acknowledged record, which stayed out of the file after the sound disk returned. 0.4.0 waits, and then gives every record.
- **Cause.** The new rule counted a destroyed disk against the next frame. But a disk counts as destroyed once it is replaced within one boot or forgotten, and either may leave it unharmed. The rule's model had shown that a late disk mustn't count.
- **Fix.** The rule applies only if all three disks answer.
- **Test.** `one_old_image_does_not_end_a_chunk_beside_a_zeroed_log` and `a_seal_that_waits_beside_a_zeroed_log…` are as they were before H1451.
- **Cost.** An erased log beside a destroyed disk waits for `repair give-up` again ([H63](H63-an-erased-log-beside-a-lost-disk.md)).

A log that an operator has declared lost, with `log-is-lost`, still counts as erased. If it was only away, a fresh image and a damaged disk beside it end the chunk short, with a notice. That was only reasoned.
