// KafkaJS. README.md gives the arguments and the output.
const readline = require("node:readline");
const { Kafka } = require("kafkajs");

const [role, bootstrap, topic] = process.argv.slice(2);
const logCreator = () => ({ log }) => console.error(JSON.stringify(log));
const kafka = new Kafka({ brokers: bootstrap.split(","), logCreator });

async function produce() {
  const producer = kafka.producer({ idempotent: role === "idempotent" });
  await producer.connect();
  for await (const value of readline.createInterface({ input: process.stdin })) {
    const [key] = value.split(" ");
    try {
      const [at] = await producer.send({ topic, messages: [{ key, value }] });
      console.log("ack", key, at.partition, at.baseOffset);
    } catch (error) {
      console.log("fail", key, error.message);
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
