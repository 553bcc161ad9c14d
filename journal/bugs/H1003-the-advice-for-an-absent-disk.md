# H1003: The advice for an absent disk called off its server's other drains

- **Found by** an independent test of the operator's tools, as a lead that a new test then confirmed.
- **How it showed.** One disk of a server was being drained, and the server started without another. After the commands that `status` advised, the first disk was back in service.
- **Cause.** The alarm always advised `server resume ADDR`, to put the new disk on the bare mount point into service. That also ends the server's maintenance and every drain of it.
- **Fix.** The alarm advises `server resume ADDR --disk ID` for that new disk, and no `server resume` if there is none.
- **Cost.** None.
- **Test.** `test_the_advice_for_an_absent_disk_calls_off_no_other_drain` fails without the fix, both with such a disk and without one.
