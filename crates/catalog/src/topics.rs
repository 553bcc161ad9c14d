//! Kafka's topics. They are ordinary files and directories.

use protocol::messages::topics::{AddPartitions, CreateTopic, PARTITIONS_MAX};
use protocol::messages::width::WidthLimits;
use protocol::{FileId, FilePath, Refusal};

use super::Catalog;
use super::namespace::NodeLocation;
use super::path_limits::PathSize;
use super::quotas::units_for;
use super::revisions::Setting;

impl Catalog {
    /// The node itself if it is a file, and otherwise its files 0, 1, 2 and so on, up to the first that is missing.
    pub fn partitions_of(&self, node: FileId) -> Vec<FileId> {
        if self.file(node).is_some() {
            return vec![node];
        }
        let partition =
            |index: u32| self.child(node, &index.to_string()).filter(|id| self.file(*id).is_some());
        (0..PARTITIONS_MAX).map_while(partition).collect()
    }

    /// Refuses a topic that has a numbered file beyond its partitions, since no client would get that one's records.
    pub fn check_no_partition_is_hidden(&self, path: &FilePath, node: FileId) -> Result<(), Refusal> {
        let count = self.partitions_of(node).len();
        let number_of = |id| match &self.node(id)?.location {
            NodeLocation::In { name, .. } => name.parse::<u64>().ok().filter(|it| it.to_string() == **name),
            _ => None,
        };
        let files = self.children(node, None).take_while(|_| count > 0).filter(|id| self.file(*id).is_some());
        let Some(hidden) = files.filter_map(number_of).find(|it| *it >= count as u64) else { return Ok(()) };
        let (cause, remedy) = match hidden < PARTITIONS_MAX.into() {
            true => (format!("it lacks the file {count}"), "make the missing files, or move"),
            false => (format!("a topic has at most {PARTITIONS_MAX} partitions"), "move"),
        };
        Err(Refusal::Invalid(format!(
            "{path} is no Kafka topic, since its file {hidden} would be hidden: {cause}; {remedy} the higher ones away"
        )))
    }

    pub(super) fn create_topic(&mut self, request: &CreateTopic) -> Result<(), Refusal> {
        let &CreateTopic { ref path, partitions, ref configs, retention, .. } = request;
        if self.resolve(path).is_ok() {
            return Err(Refusal::Exists(path.clone()));
        }
        let files =
            if partitions == 1 { vec![path.clone()] } else { self.missing_partitions(path, partitions)? };
        if !configs.values.is_empty() {
            configs.check_size().map_err(Refusal::Invalid)?;
            self.check_name_quota(files.len() as u64 + units_for(configs.bytes()))?;
        }
        files.iter().try_for_each(|file| self.create(file).map(drop))?;
        if !configs.values.is_empty() {
            self.put_kafka_configs(self.resolve(path)?, configs.0.clone());
        }
        if retention.is_some() {
            let topic = self.resolve(path)?;
            self.retentions.set(topic, *retention);
            self.revise(Setting::Retention(topic));
        }
        self.set_width(path, Some(WidthLimits { min: 1, max: 1 }))
    }

    pub(super) fn add_partitions(&mut self, request: &AddPartitions) -> Result<(), Refusal> {
        let &AddPartitions { ref path, node, partitions, .. } = request;
        self.check_node_at(path, node)?;
        let present = self.partitions_of(node).len();
        if partitions as usize <= present {
            return Err(Refusal::Invalid(format!(
                "{path} has {present} partitions already, and can only get more"
            )));
        }
        let files = self.missing_partitions(path, partitions)?;
        if self.file(node).is_some() {
            let directory = self.wrap_in_directory(node, "0");
            // What was set on the topic now covers all its partitions.
            self.width_rules.transfer(node, directory);
            self.retentions.transfer(node, directory);
            self.coding_rules.transfer(node, directory);
            self.byte_rules.transfer(node, directory);
            self.kafka_configs.transfer(node, directory);
        }
        files.iter().try_for_each(|file| self.create(file).map(drop))
    }

    /// The files to make, once it is sure that if the first can be made then all can.
    fn missing_partitions(&self, topic: &FilePath, partitions: u32) -> Result<Vec<FilePath>, Refusal> {
        if !(1..=PARTITIONS_MAX).contains(&partitions) {
            return Err(Refusal::Invalid(format!("a topic has 1 to {PARTITIONS_MAX} partitions")));
        }
        let mut missing = Vec::new();
        for index in 0..partitions {
            let path = topic.join(&index.to_string()).map_err(|bad| Refusal::Invalid(bad.to_string()))?;
            PathSize::default().check_under(&path)?;
            match self.resolve_file(&path) {
                Err(Refusal::NotFound(_)) => missing.push(path),
                found => _ = found?,
            }
        }
        let depth = topic.names().count();
        let directories =
            (1..=depth).filter(|names| self.resolve_from(super::ROOT, topic.names().take(*names)).is_none());
        self.check_name_quota((directories.count() + missing.len()) as u64).map(|()| missing)
    }
}
