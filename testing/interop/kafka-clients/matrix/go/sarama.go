package main

import (
	"log"
	"sync"
	"time"

	"github.com/IBM/sarama"
)

func saramaConfig() *sarama.Config {
	sarama.Logger = log.Default()
	config := sarama.NewConfig()
	config.Producer.Return.Successes = true
	config.Consumer.Return.Errors = true
	return config
}

func saramaProduce(work job) {
	config := saramaConfig()
	if work.idempotent {
		config.Producer.Idempotent = true
		config.Producer.RequiredAcks = sarama.WaitForAll
		config.Net.MaxOpenRequests = 1
	}
	producer, err := sarama.NewAsyncProducer(work.brokers, config)
	check(err)
	var reporters sync.WaitGroup
	reporters.Go(func() {
		for message := range producer.Successes() {
			reportSent(message.Key.(sarama.ByteEncoder), message.Partition, message.Offset, nil)
		}
	})
	reporters.Go(func() {
		for failure := range producer.Errors() {
			reportSent(failure.Msg.Key.(sarama.ByteEncoder), -1, -1, failure.Err)
		}
	})
	eachLine(func(key, value []byte) {
		producer.Input() <- &sarama.ProducerMessage{Topic: work.topic, Key: sarama.ByteEncoder(key), Value: sarama.ByteEncoder(value)}
	})
	producer.AsyncClose()
	reporters.Wait()
}

type member struct{}

func (member) Setup(sarama.ConsumerGroupSession) error   { return nil }
func (member) Cleanup(sarama.ConsumerGroupSession) error { return nil }

func (member) ConsumeClaim(session sarama.ConsumerGroupSession, claim sarama.ConsumerGroupClaim) error {
	for message := range claim.Messages() {
		reportGot(message.Key, message.Partition, message.Offset)
		session.MarkMessage(message, "")
	}
	return nil
}

func saramaConsume(work job) {
	group, err := sarama.NewConsumerGroup(work.brokers, work.topic, saramaConfig())
	check(err)
	go func() {
		for err := range group.Errors() {
			reportError(err)
		}
	}()
	for {
		if err := group.Consume(ctx, []string{work.topic}, member{}); err != nil {
			reportError(err)
			time.Sleep(time.Second)
		}
	}
}
