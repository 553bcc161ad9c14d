# W1343: `last` with a stop gave no records

- **Found by** an independent test of the gateway.
- **How it showed.** `last=5&until=TIME` gave 200 and nothing, though 100 records lay before that time. With `order=number` it gave the five.
- **Cause.** A read by offset counted back from the file's end, and then applied the stop.
- **Fix.** It counts back from the stop, as a read by number does.
- **Test.** `the_last_records_are_those_before_the_stop_in_either_order`.
- **Cost.** None.
