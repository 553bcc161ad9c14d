# H870: A reader by number took a record that was put back for a cut one

- **Found by** the simulator's seed 1007100091, at f8779cfb.
- **How it showed.** A read by number stopped with `MayRepeat` at a record's only copy, in a file that had lost nothing. Two of the file's seals had been reopened.
- **Cause.** A reader that forgets writers notes the frame at which it did, and a look-back that misses that frame concludes that a seal has cut it.
  A reader by number also passes the frames that were put back, but those are hidden from its look-backs, since another search judges them.
- **Fix.** Its look-backs expect no frame in a hidden range. A trim or a void there is still a hole. Other readers pass no hidden frame.
- **Test.** `a_reader_by_number_that_forgets_a_record_that_was_put_back_does_not_take_it_for_cut`. The seed passes at f8779cfb with this fix alone.
- **Cost.** None.
