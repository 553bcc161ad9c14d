// KafkaJS. README.md gives the arguments and the output.
const readline = require("node:readline");
const { setTimeout } = require("node:timers/promises");
const { Kafka, Partitioners } = require("kafkajs");

const [role, bootstrap, topic] = process.argv.slice(2);
const logCreator = () => ({ log }) => console.error(JSON.stringify(log));
const kafka = new Kafka({ brokers: bootstrap.split(","), logCreator });

// Each send takes the lines that came during the one before, since a wide file's acknowledgement can take a second.
async function produce() {
  const [partitionOf, waiting] = [Partitioners.DefaultPartitioner(), []];
  // The reply has only each partition's first offset, so the messages must remember where they went.
  const createPartitioner = () => (asked) => (asked.message.sentTo = partitionOf(asked));
  const producer = kafka.producer({ idempotent: role === "idempotent", createPartitioner });
  await producer.connect();
  let isOpen = true;
  readline
    .createInterface({ input: process.stdin })
    .on("line", (value) => waiting.push({ key: value.split(" ")[0], value }))
    .on("close", () => (isOpen = false));
  while (isOpen || waiting.length) {
    const messages = waiting.splice(0, 200);
    try {
      for (const { partition, baseOffset } of messages.length ? await producer.send({ topic, messages }) : await setTimeout(10, [])) {
        const sent = messages.filter(({ sentTo }) => sentTo === partition);
        sent.forEach(({ key }, nth) => console.log(`ack ${key} ${partition} ${Number(baseOffset) + nth}`));
      }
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
