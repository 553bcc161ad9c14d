# L200: A topic kept a copy of its directory's retention

- **Found by** an independent test of Kafka's port.
- **How it showed.** A topic deleted records by a limit that its directory no longer had.
- **Cause.** Setting one config stored the inherited value of the other in the topic's rule.
- **Fix.** A topic's rule has only what was set on it.
- **Cost.** The unset limit is unlimited, and doesn't follow the directory. That needs a new format. Old copies can't be told from real configs.
- **Test.** `a_topic_keeps_no_copy_of_its_directorys_retention`.
