// Produces its standard input's lines with franz-go, reads them back in a group, and prints each one's partition, offset and value.
//
//	franz BOOTSTRAP TOPIC GROUP
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"

	"github.com/twmb/franz-go/pkg/kgo"
)

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func main() {
	ctx := context.Background()
	client, err := kgo.NewClient(kgo.SeedBrokers(os.Args[1]), kgo.ConsumeTopics(os.Args[2]), kgo.ConsumerGroup(os.Args[3]))
	check(err)
	defer client.Close()

	var records []*kgo.Record
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		line := []byte(lines.Text())
		records = append(records, &kgo.Record{Topic: os.Args[2], Key: line, Value: line})
	}
	check(client.ProduceSync(ctx, records...).FirstErr())
	for _, record := range records {
		fmt.Printf("sent %d %d %s\n", record.Partition, record.Offset, record.Value)
	}

	for count := 0; count < len(records); {
		fetches := client.PollFetches(ctx)
		check(fetches.Err())
		for _, record := range fetches.Records() {
			fmt.Printf("read %d %d %s\n", record.Partition, record.Offset, record.Value)
			count++
		}
	}
	check(client.CommitUncommittedOffsets(ctx))
}
