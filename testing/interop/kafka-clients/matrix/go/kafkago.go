package main

import "github.com/segmentio/kafka-go"

// A Writer asks for no acknowledgements by default, which would leave nothing to check.
func kafkaGoProduce(work job) {
	writer := kafka.Writer{Addr: kafka.TCP(work.brokers...), Topic: work.topic, RequiredAcks: kafka.RequireAll, Async: true}
	writer.Completion = func(messages []kafka.Message, err error) {
		for _, message := range messages {
			reportSent(message.Key, int32(message.Partition), message.Offset, err)
		}
	}
	eachLine(func(key, value []byte) {
		if err := writer.WriteMessages(ctx, kafka.Message{Key: key, Value: value}); err != nil {
			reportSent(key, -1, -1, err)
		}
	})
	check(writer.Close())
}

func kafkaGoConsume(work job) {
	reader := kafka.NewReader(kafka.ReaderConfig{Brokers: work.brokers, Topic: work.topic, GroupID: work.topic})
	for {
		// ReadMessage would drop a record whose commit fails.
		message, err := reader.FetchMessage(ctx)
		if err == nil {
			reportGot(message.Key, int32(message.Partition), message.Offset)
			err = reader.CommitMessages(ctx, message)
		}
		if err != nil {
			reportError(err)
		}
	}
}
