# Eight real Kafka clients
