// Measures the lag of consumers that have caught up, beside others that are slow, frozen or far behind.
// The script beside it starts a cluster for it.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	mathrand "math/rand"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/twmb/franz-go/pkg/kgo"
)

var (
	broker   = flag.String("broker", "", "the gateway's Kafka port")
	topics   = flag.Int("topics", 1000, "topics, each of one partition")
	backlogs = flag.Int("backlogs", 100, "topics that begin with 8 MB")
	live     = flag.Int("live", 1700, "consumers that begin at the end of one topic")
	slow     = flag.Int("slow", 100, "consumers of 16 backlogs that poll a record every 100 ms")
	frozen   = flag.Int("frozen", 100, "consumers of 16 backlogs that stop reading their sockets")
	behind   = flag.Int("behind", 100, "consumers that read one backlog at 500 kB/s")
	fast     = flag.Int("fast", 0, "consumers that read 16 backlogs as fast as they can, again and again")
	rate     = flag.Int("rate", 300, "records a second, of which one in 50 has 100 kB and the rest 1 kB")
	duration = flag.Duration("duration", 30*time.Second, "how long to measure")
	ctx      = context.Background()
)

// A connection that stops reading for good at its first large reply.
type freezing struct {
	net.Conn
	bytes int
}

func (it *freezing) Read(into []byte) (int, error) {
	if it.bytes > 100_000 {
		select {}
	}
	count, err := it.Conn.Read(into[:min(len(into), 4096)])
	it.bytes += count
	return count, err
}

func connect(options ...kgo.Opt) *kgo.Client {
	client, err := kgo.NewClient(append(options, kgo.SeedBrokers(*broker))...)
	if err != nil {
		log.Fatal(err)
	}
	return client
}

func topic(nth int) string { return fmt.Sprintf("crowd%d", nth) }

func check(_ *kgo.Record, err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// Calls handle with each record from these topics' offset on, and fails at any gap or repeat.
func consume(from map[string]int64, handle func(*kgo.Record), options ...kgo.Opt) {
	partitions := map[string]map[int32]kgo.Offset{}
	for name, offset := range from {
		partitions[name] = map[int32]kgo.Offset{0: kgo.NewOffset().At(offset)}
	}
	client := connect(append(options, kgo.ConsumePartitions(partitions), kgo.FetchMaxWait(500*time.Millisecond))...)
	for {
		client.PollFetches(ctx).EachRecord(func(record *kgo.Record) {
			if record.Offset != from[record.Topic] {
				log.Fatalf("%s gave offset %d in place of %d", record.Topic, record.Offset, from[record.Topic])
			}
			from[record.Topic]++
			handle(record)
		})
	}
}

// Reads 16 backlogs from this one on, and begins again whenever it has had what they began with.
func reread(first int, total *atomic.Int64) {
	partitions := map[string]map[int32]kgo.Offset{}
	for more := range 16 {
		partitions[topic((first+more)%*backlogs)] = map[int32]kgo.Offset{0: kgo.NewOffset().At(0)}
	}
	for {
		client := connect(kgo.ConsumePartitions(partitions))
		for left := 80 * len(partitions); left > 0; {
			client.PollFetches(ctx).EachRecord(func(record *kgo.Record) {
				total.Add(int64(len(record.Value)))
				if record.Offset < 80 {
					left--
				}
			})
		}
		client.Close()
	}
}

func main() {
	flag.Parse()
	noise := make([]byte, 100_000)
	rand.Read(noise)
	producer := connect(kgo.AllowAutoTopicCreation(), kgo.ProducerLinger(0), kgo.ProducerBatchCompression(kgo.NoCompression()),
		kgo.MaxBufferedBytes(32<<20), kgo.UnknownTopicRetries(-1))
	ends := make([]int64, *topics)
	for nth := range ends {
		ends[nth] = 1
		if nth < *backlogs {
			ends[nth] = 80
		}
		for range ends[nth] {
			producer.Produce(ctx, &kgo.Record{Topic: topic(nth), Value: noise[:min(ends[nth]*2000, 100_000)]}, check)
		}
	}
	producer.Flush(ctx)

	// Low topics are far busier than the rest, and have more consumers.
	skewed := func() int { return int(float64(*topics) * mathrand.Float64() * mathrand.Float64()) }
	var lock sync.Mutex
	var lags []time.Duration
	var measuredFrom, owed, served, slowBytes atomic.Int64
	measuredFrom.Store(1 << 62)
	audience := make([]int64, *topics)
	for nth := range *live {
		if nth >= *topics {
			nth = skewed()
		}
		audience[nth]++
		go consume(map[string]int64{topic(nth): ends[nth]}, func(record *kgo.Record) {
			if sent := int64(binary.BigEndian.Uint64(record.Value)); sent >= measuredFrom.Load() {
				lock.Lock()
				lags = append(lags, time.Since(time.Unix(0, sent)))
				lock.Unlock()
			}
		})
		time.Sleep(3 * time.Millisecond)
	}
	straggle := func(count, width int, pause time.Duration, options ...kgo.Opt) {
		for nth := range count {
			from := map[string]int64{}
			for more := range width {
				from[topic((nth*width+more)%*backlogs)] = 0
			}
			var first sync.Once
			go consume(from, func(record *kgo.Record) {
				first.Do(func() { served.Add(1) })
				slowBytes.Add(int64(len(record.Value)))
				time.Sleep(pause)
			}, options...)
			time.Sleep(10 * *duration / 30 / time.Duration(*slow+*frozen+*behind))
		}
	}
	freeze := kgo.Dialer(func(_ context.Context, network, host string) (net.Conn, error) {
		connection, err := net.Dial(network, host)
		return &freezing{Conn: connection}, err
	})
	time.Sleep(5 * time.Second)
	go straggle(*slow, 16, 100*time.Millisecond)
	go straggle(*frozen, 16, 0, freeze)
	go straggle(*behind, 1, 200*time.Millisecond)
	var fastBytes atomic.Int64
	for nth := range *fast {
		go reread(nth*16, &fastBytes)
	}

	measuredFrom.Store(time.Now().UnixNano())
	for tick, began := 0, time.Now(); time.Since(began) < *duration; tick++ {
		time.Sleep(time.Until(began.Add(time.Duration(tick) * time.Second / time.Duration(*rate))))
		value, nth := bytes.Clone(noise[:1000]), skewed()
		if tick%50 == 0 {
			value = bytes.Clone(noise)
		}
		binary.BigEndian.PutUint64(value, uint64(time.Now().UnixNano()))
		owed.Add(audience[nth])
		producer.Produce(ctx, &kgo.Record{Topic: topic(nth), Value: value}, check)
	}
	fastRate, slowRate := float64(fastBytes.Load())/1e6/duration.Seconds(), float64(slowBytes.Load())/1e6/duration.Seconds()
	time.Sleep(5 * time.Second)
	lock.Lock()
	slices.Sort(lags)
	at := func(share float64) time.Duration {
		return lags[int(share*float64(len(lags)-1))].Round(100 * time.Microsecond)
	}
	fmt.Printf("%d of %d deliveries; from the send, p50 %v, p90 %v, p99 %v, max %v; %d of %d stragglers had records, at %.0f MB/s; the fast read %.0f MB/s\n",
		len(lags), owed.Load(), at(0.5), at(0.9), at(0.99), at(1), served.Load(), *slow+*behind, slowRate, fastRate)
}
