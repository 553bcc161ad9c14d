# W905: The gateway said 200 for what it didn't store, and 401 for what it did

## How it showed

- A numbered batch that a restore had dropped was sent again, and got 200 as a repeat.
- A POST with no length got 200, and its lines were ignored. With `Transfer-Encoding: gzip, chunked`, the compressed bytes were stored.
- A token was revoked during a batch, and the reply was 401, with a million records stored.

## Cause

The memory of batches knew nothing of lost history. The HTTP server takes a missing length for an empty body, and undoes only the last transfer coding. A failure in mid-batch kept the status of its cause.

## Fix

`Open` returns the file's `lost_through`, which rises at each `accept-loss`, and a batch's digest includes it. A POST needs a length or chunks, or gets 411, and any other transfer coding gets 501.
Every line of `Content-Encoding` is read, where only the first was. Any failure once records are being queued is a 503.

## Test

```sh
python -m pytest testing/interop -k 'restore_dropped or says_200_only or gets_401'
```

## Cost

The reply to `Open` has one more field, in wire version 5. `curl -X POST` with no body now needs `-d ''`. A batch that survived a restore, and is sent again after it, is stored twice.

## Review

An independent review ran the tests above, and showed W18 with real processes.

It also judged the guide's warning that a shipper which restarts its numbering loses a batch with the same producer, number and records within ten minutes. That request is byte for byte a retry,
which promise 20 says is not appended again, so no gateway could tell the two apart. The shipper avoids it by putting its start time in its name, or by leaving the number out.
