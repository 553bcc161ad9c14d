// The three Go clients. The first argument names one, and README.md gives the others and the output.
package main

import (
	"bufio"
	"context"
	"fmt"
	"log"
	"os"
	"strings"
)

type job struct {
	brokers    []string
	topic      string
	idempotent bool
}

var ctx = context.Background()

func main() {
	client := map[string]struct{ produce, consume func(job) }{
		"franz-go": {franzProduce, franzConsume},
		"kafka-go": {kafkaGoProduce, kafkaGoConsume},
		"sarama":   {saramaProduce, saramaConsume},
	}[os.Args[1]]
	role := os.Args[2]
	work := job{brokers: strings.Split(os.Args[3], ","), topic: os.Args[4], idempotent: role == "idempotent"}
	if role == "consume" {
		client.consume(work)
	} else {
		client.produce(work)
	}
}

func check(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func eachLine(send func(key, value []byte)) {
	for lines := bufio.NewScanner(os.Stdin); lines.Scan(); {
		key, _, _ := strings.Cut(lines.Text(), " ")
		send([]byte(key), []byte(lines.Text()))
	}
}

func reportSent(key []byte, partition int32, offset int64, err error) {
	if err != nil {
		fmt.Printf("fail %s %q\n", key, err.Error())
	} else {
		fmt.Printf("ack %s %d %d\n", key, partition, offset)
	}
}

func reportGot(key []byte, partition int32, offset int64) {
	fmt.Printf("got %s %d %d\n", key, partition, offset)
}

func reportError(err error) {
	fmt.Printf("error %q\n", err.Error())
}
