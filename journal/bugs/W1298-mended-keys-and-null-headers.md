# W1298: A key that wasn't UTF-8 was changed, and Python gave a null header as empty

- **Found by** an independent test of the clients. `?key=M%F6ller` and `?key=M%FCller` were stored as one key, with 200.
- **Cause.** The query's parser replaces bytes that aren't UTF-8. Python's records used the iterator that hides nulls.
- **Fix.** Such a query gets 400, on every route. Python gives `None`. Its `append` still stores a given `None` as empty, since only Kafka's records have nulls.
- **Tests.** `test_every_interface_takes_keys_headers_and_the_largest_record`, `test_python_tells_a_null_header_from_an_empty_one`.
