// KafkaJS. README.md gives the arguments and the output.
const readline = require("node:readline");
const { setTimeout } = require("node:timers/promises");
const { Kafka, Partitioners } = require("kafkajs");

const [role, bootstrap, topic] = process.argv.slice(2);
const logCreator = () => ({ log }) => console.error(JSON.stringify(log));
const kafka = new Kafka({ brokers: bootstrap.split(","), logCreator });

// A wide file's acknowledgement can take a second, so a send takes all the lines that wait for one partition. It takes no other's,
// since KafkaJS retries a send to several brokers while some are still answering, and gives those records new sequence numbers.
async function produce() {
  const partitioner = Partitioners.DefaultPartitioner();
  let partitionMetadata = [];
  const createPartitioner = () => (asked) => {
    partitionMetadata = asked.partitionMetadata;
    return partitioner(asked);
  };
  const producer = kafka.producer({ idempotent: role === "idempotent", createPartitioner });
  await producer.connect();
  let waiting = [];
  let isOpen = true;
  readline
    .createInterface({ input: process.stdin })
    .on("line", (value) => waiting.push({ key: value.split(" ")[0], value }))
    .on("close", () => (isOpen = false));
  while (isOpen || waiting.length) {
    if (!waiting.length) {
      await setTimeout(10);
      continue;
    }
    const partitionOf = (message) => (partitionMetadata.length ? partitioner({ topic, partitionMetadata, message }) : message.key);
    const messages = waiting.filter((it) => partitionOf(it) === partitionOf(waiting[0])).slice(0, 200);
    waiting = waiting.filter((it) => !messages.includes(it));
    try {
      const [at] = await producer.send({ topic, messages });
      messages.forEach(({ key }, nth) => console.log(`ack ${key} ${at.partition} ${Number(at.baseOffset) + nth}`));
    } catch (error) {
      messages.forEach(({ key }) => console.log("fail", key, error.message));
    }
  }
  await producer.disconnect();
}

async function consume() {
  const consumer = kafka.consumer({ groupId: topic });
  consumer.on(consumer.events.CRASH, ({ payload }) => {
    console.log("error", payload.error.message);
    if (!payload.restart) process.exit(1);
  });
  await consumer.connect();
  await consumer.subscribe({ topic });
  await consumer.run({ eachMessage: async ({ partition, message }) => console.log(`got ${message.key} ${partition} ${message.offset}`) });
}

(role === "consume" ? consume : produce)();
