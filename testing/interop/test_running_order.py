from running_order import places


def test_long_tests_start_early_and_apart_and_short_ones_last():
    others = [f"test_middling.py::test_{nth}" for nth in range(10)]
    short, long = "test_gateway.py::test_a", ["test_spark.py::test_a", "test_spark.py::test_b"]
    ids = [short, *others, *long]
    assert sorted(ids, key=places(ids).get) == [others[0], long[0], *others[1:3], long[1], *others[3:], short]
