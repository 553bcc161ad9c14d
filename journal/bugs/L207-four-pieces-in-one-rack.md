# L207: Repair left four pieces in one rack

- **Found by** a reading of the journal.
- **How it showed.** After a drain or a loss left one of three racks with two servers, losing another rack left five pieces.
- **Cause.** A crowded chunk was spread again only if the cluster had a place for that, and otherwise counted as healthy.
- **Fix.** Such a chunk goes back to replicas, if two racks can take them. A drain goes there directly. Repair after a loss still makes the fourth piece first, since that is quicker. Refusing the fourth piece wouldn't help, as eight pieces less three are five too.
- **Cost.** Those chunks take twice the space until they can be coded again. That includes a long outage of one of three racks, if nine servers are left.
- **Test.** `a_chunk_whose_pieces_would_crowd_a_rack_goes_back_to_replicas`.
