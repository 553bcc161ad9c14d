//! K5: a move or a removal that would end a topic under its producers or groups is refused, unless its caller says to end it.

use std::collections::BTreeSet;

use protocol::level::Feature;
use protocol::messages::namespace::{Remove, Rename};
use protocol::{FileId, FilePath, Refusal};

use super::Catalog;
use super::kafka_beginnings::OffsetLeft;

/// How many groups a refusal names.
const GROUPS_NAMED_MAX: usize = 5;

impl Catalog {
    /// `is_topic` may vouch for a directory whose gateway's root the catalog doesn't have, as below level 3.
    pub fn check_rename_ends_no_topic(
        &self,
        rename: &Rename,
        is_topic: impl Fn(&FilePath) -> bool,
    ) -> Result<(), Refusal> {
        let &Rename { ref from, node, ref to, replace, ends_topics, .. } = rename;
        if *ends_topics || from == to || self.resolve(from) != Ok(node) {
            return Ok(());
        }
        self.check_is_whole_topic(from, node, is_topic)?;
        let replaced = replace.filter(|old| self.resolve(to) == Ok(*old) && self.is_serving_name(*old));
        self.partitions_within(node).into_iter().chain(replaced).try_for_each(|file| self.check_unused(file))
    }

    pub fn check_removal_ends_no_topic(
        &self,
        Remove { path, node, ends_topics, .. }: &Remove,
        is_topic: impl Fn(&FilePath) -> bool,
    ) -> Result<(), Refusal> {
        match *node {
            Some(node) if !**ends_topics && self.resolve(path) == Ok(node) => {
                self.check_is_whole_topic(path, node, is_topic)
            }
            _ => Ok(()),
        }
    }

    /// A topic's partitions end at the first that is missing.
    fn check_is_whole_topic(
        &self,
        path: &FilePath,
        node: FileId,
        is_topic: impl Fn(&FilePath) -> bool,
    ) -> Result<(), Refusal> {
        let Some(((topic, _), directory)) = path.split_last().zip(self.ancestors(node).nth(1)) else {
            return Ok(());
        };
        if !topic.split_last().is_some_and(|(root, _)| self.is_kafka_root(&root)) && !is_topic(&topic) {
            return Ok(());
        }
        let partitions = self.partitions_of(directory);
        let count = partitions.len();
        if count < 2 || !partitions.contains(&node) || !partitions.iter().any(|it| self.is_serving_name(*it))
        {
            return Ok(());
        }
        Err(self.refuse_to_end_topic(format!(
            "{path} is one of the {count} partitions of the Kafka topic {topic}. Without it, any higher ones would be \
             hidden, and keys would go to other partitions. Move or remove the whole topic"
        )))
    }

    fn check_unused(&self, file: FileId) -> Result<(), Refusal> {
        let groups = self.group_lags(file);
        let has_producers = self.has_kafka_writers(file);
        if groups.is_empty() && !has_producers {
            return Ok(());
        }
        let mut text =
            format!("{} is a Kafka topic's file, and the topic would end without it.", self.path_of(file));
        let behind = Vec::from_iter(groups.iter().filter(|(_, lag)| *lag > 0));
        if !behind.is_empty() {
            let names = behind.iter().take(GROUPS_NAMED_MAX).map(|(name, lag)| format!("{name} (by {lag})"));
            let more = if behind.len() > GROUPS_NAMED_MAX { ", and more" } else { "" };
            text += &format!(" These groups are behind: {}{more}.", Vec::from_iter(names).join(", "));
        }
        text += " A consumer that hadn't read all of it would stop with an error.";
        if has_producers {
            text += " A producer's retry would be stored again in the name's next file.";
        }
        Err(self.refuse_to_end_topic(
            text + " To rotate a topic, use a snapshot and retention. Otherwise stop its producers, let its groups catch up",
        ))
    }

    fn refuse_to_end_topic(&self, text: String) -> Refusal {
        let first =
            if self.has(Feature::EndedTopics) { "" } else { "run `tallyfs upgrade finalize` and then " };
        Refusal::Invalid(format!(
            "{text}; to go ahead, {first}give --end-topic (end_topic=True in Python, `ending_topics()` in Rust)"
        ))
    }

    /// The partitions that a rename is about to take from their names.
    pub(super) fn partitions_taken_by(&self, node: FileId, replaced: Option<FileId>) -> BTreeSet<FileId> {
        let replaced = replaced.filter(|old| self.is_serving_name(*old));
        self.partitions_within(node).into_iter().chain(replaced).collect()
    }

    /// The places of the groups in those (K7), at level 3.
    pub(super) fn offsets_left_by(&self, node: FileId, replaced: Option<FileId>) -> Vec<OffsetLeft> {
        let replaced = replaced.filter(|old| self.is_serving_name(*old));
        let files = self.partitions_within(node).into_iter().chain(replaced);
        files.flat_map(|file| self.offsets_left_in(file)).collect()
    }

    /// The files at or beneath `top` that clients know by their present paths. It visits the tree or all the cluster's
    /// partitions, whichever is smaller.
    fn partitions_within(&self, top: FileId) -> BTreeSet<FileId> {
        let served = self.kafka_offsets.served_files();
        let mut found = vec![top];
        let mut visited = 0;
        while let Some(&node) = found.get(visited).filter(|_| found.len() <= served.len()) {
            found.extend(self.children(node, None).take(served.len() + 1 - found.len()));
            visited += 1;
        }
        if found.len() > served.len() {
            found = served.filter(|file| self.is_within(*file, top)).collect();
        }
        found.into_iter().filter(|file| self.is_serving_name(*file)).collect()
    }
}
