# W1403: A topic hid its files beyond a missing number, or beyond 255

## How it showed

An independent review of the known issues found it, and a test then gave a group 258 of 264 records with no error.

## Cause

`partitions_of` stopped at the first missing number and at 256, and nothing looked further.

## Fix

The leader refuses to open such a topic, at any level. Clients get `INVALID_TOPIC_EXCEPTION`, and the gateway logs the file.

## Test

`a_directory_with_a_numbered_file_beyond_its_partitions_is_refused_as_a_topic`.

## Cost

Each look-up lists the topic's directory. Native programs that make partitions out of order cause errors until the gap is filled, and Java's `listTopics` on a consumer throws meanwhile.
