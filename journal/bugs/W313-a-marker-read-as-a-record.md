# W313: kafka-go was given a record that nobody wrote

**Found by** an independent comparison with Kafka and its clients.

**How it showed.** After a failover, a `Reader` returned a message of six zero bytes.

**Cause.** A gap at the end of the offsets was filled with a transaction's marker, which kafka-go doesn't hide.

**Fix.** Fetches of versions 5 and 10, which are kafka-go's, get no marker. We first tried an empty batch, on which kafka-go 0.4.51 went back to offset 1 and repeated a record without end.

**Cost.** A consumer on those versions shows a lag until the next record comes, if the partition ends with a gap.

**Test.** `kafka_go_gets_no_marker`.

**Since 0.4.0** no client gets a marker (V6), and that test has gone with them.
