//! Topics at the broker of `scripts/with-kafka`.

use std::ops::Range;
use std::process::Command;

use krafka::admin::{NewTopic, OffsetSpec, TopicPartition};
use krafka::{Compression, Kafka, Record};
use tokio::sync::RwLock;

use crate::harness::eventually;

/// A test that stops the broker has it to itself.
pub static BROKER: RwLock<()> = RwLock::const_new(());

pub fn variable(suffix: &str) -> String {
    std::env::var(format!("TIDEMARK_KAFKA{suffix}")).expect("run this under scripts/with-kafka")
}

pub fn control(verb: &str) {
    assert!(Command::new(variable("_CONTROL")).args(verb.split(' ')).status().unwrap().success());
}

/// A new client, which knows nothing that is out of date.
pub async fn client() -> Kafka {
    Kafka::builder(variable("")).connect().await.unwrap()
}

pub struct Topic {
    pub name: String,
    pub partitions: i32,
    settings: &'static [(&'static str, &'static str)],
}

impl Topic {
    pub async fn new(partitions: i32) -> Self {
        Self::with(partitions, &[]).await
    }

    pub async fn with(partitions: i32, settings: &'static [(&str, &str)]) -> Self {
        let topic = Self { name: format!("topic-{}", fastrand::u64(..)), partitions, settings };
        topic.create().await;
        topic
    }

    /// One partition with replicas at these brokers, of which the first leads.
    pub async fn at(brokers: &[i32], settings: &'static [(&str, &str)]) -> Self {
        let topic = Self { name: format!("topic-{}", fastrand::u64(..)), partitions: 1, settings };
        topic.create_at(brokers).await;
        topic
    }

    pub async fn create(&self) {
        self.create_at(&[1]).await
    }

    async fn create_at(&self, brokers: &[i32]) {
        let replicas = (0..self.partitions).map(|it| (it, brokers.to_vec()));
        let new = NewTopic::with_replica_assignment(&self.name, replicas.collect()).unwrap();
        let new = self.settings.iter().fold(new, |new, it| new.with_config(it.0, it.1));
        let all = client().await.admin().create_topics([new], Default::default()).await;
        all.unwrap().into_values().for_each(Result::unwrap);
        self.await_leaders().await;
    }

    pub async fn grow(&mut self, partitions: i32) {
        let admin = client().await.admin();
        let all = admin.create_partitions([(&self.name, partitions)], Default::default()).await;
        all.unwrap().into_values().for_each(Result::unwrap);
        self.partitions = partitions;
        self.await_leaders().await;
    }

    async fn await_leaders(&self) {
        eventually("every partition answers", async || {
            let all = (0..self.partitions).map(|it| (self.partition(it), OffsetSpec::Latest));
            let ends = client().await.admin().list_offsets(all, Default::default()).await.ok()?;
            ends.values().all(Result::is_ok).then_some(())
        })
        .await
    }

    pub fn partition(&self, number: i32) -> TopicPartition {
        TopicPartition::new(&self.name, number)
    }

    /// The statement that has the source `s` read it into the table `t`.
    pub fn source(&self, options: &str) -> String {
        let (brokers, topic) = (variable(""), &self.name);
        format!(
            "CREATE SOURCE s INTO t FROM KAFKA (brokers = '{brokers}', topic = '{topic}', {options})"
        )
    }

    /// The statement that has the sink `k` send the view `v` to it.
    pub fn sink(&self) -> String {
        let options = format!("brokers = '{}', topic = '{}'", variable(""), self.name);
        format!("CREATE SINK k FROM v INTO KAFKA ({options}, format = 'json')")
    }

    /// One for its first partition.
    pub fn record(&self, value: impl AsRef<[u8]>) -> Record {
        Record::new(&self.name, value.as_ref().to_vec()).partition(0)
    }

    pub fn number(&self, n: i32) -> Record {
        let record = self.record(format!(r#"{{"n": {n}}}"#)).partition(n % self.partitions);
        let needs_key = self.settings.contains(&("cleanup.policy", "compact"));
        if needs_key { record.key(n.to_string()) } else { record }
    }

    pub async fn send_numbers(&self, numbers: Range<i32>) {
        self.send(numbers.map(|n| self.number(n))).await
    }

    pub async fn send(&self, records: impl IntoIterator<Item = Record>) {
        let producer =
            client().await.producer().compression(Compression::Lz4).build().await.unwrap();
        let mut deliveries = Vec::new();
        for record in records {
            deliveries.push(producer.enqueue(record).await.unwrap());
        }
        futures::future::try_join_all(deliveries).await.unwrap();
        producer.close().await.unwrap();
    }
}
