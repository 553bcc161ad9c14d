package main

import "github.com/twmb/franz-go/pkg/kgo"

func franzProduce(work job) {
	client, err := kgo.NewClient(kgo.SeedBrokers(work.brokers...))
	check(err)
	eachLine(func(key, value []byte) {
		client.Produce(ctx, &kgo.Record{Topic: work.topic, Key: key, Value: value}, func(record *kgo.Record, err error) {
			reportSent(key, record.Partition, record.Offset, err)
		})
	})
	check(client.Flush(ctx))
}

func franzConsume(work job) {
	client, err := kgo.NewClient(kgo.SeedBrokers(work.brokers...), kgo.ConsumeTopics(work.topic), kgo.ConsumerGroup(work.topic))
	check(err)
	for {
		fetches := client.PollFetches(ctx)
		fetches.EachError(func(_ string, _ int32, err error) { reportError(err) })
		fetches.EachRecord(func(record *kgo.Record) { reportGot(record.Key, record.Partition, record.Offset) })
	}
}
