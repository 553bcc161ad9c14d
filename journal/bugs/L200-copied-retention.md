# L200: A topic kept a copy of its directory's retention

- **Found by** an independent test of Kafka's port.
- **How it showed.** A topic deleted records by a limit that its directory no longer had.
- **Cause.** Setting one config stored the inherited value of the other in the topic's rule.
- **Fix.** At level 2 a rule says which limit it inherits, and `retention_of` looks that one up each time. Previews, the checks of late changes and the suspension after a restore all take in both rules. A first fix left the other limit off. That lost nothing, but the topic then ignored its directory, and deleting its only config left a rule. It remains below level 2.
- **Cost.** A field in each rule. Copies that 0.2.0 stored can't be told from real configs.
- **Test.** `a_topic_keeps_no_copy_of_its_directorys_retention` and `an_inherited_limit_follows_the_directory_and_its_previews_count_it`.
