"""A consumer belongs to one token, on a secured cluster of real processes."""

import subprocess

import pytest
import tallyfs
import wire

GET_CONSUMER, COMMIT_RANGE = 250, 254


@pytest.fixture(scope="module")
def secured():
    with wire.Secured.start(servers=3) as cluster:
        yield cluster


class Reader:
    def __init__(self, cluster):
        self.cluster, self.token = cluster, cluster.token("read")
        self.fs = tallyfs.connect(cluster.addrs, token=self.token["token"])

    def take_one(self, path, shared=False):
        batch = next(self.fs.consumer("job", path, shared=shared, batch=1))
        batch.commit()
        return [record.data for record in batch]

    def given(self, path):
        self.cluster.run("consumer", "give", "job", path, "--to", self.token["id"])
        return self

    def commit_by_hand(self, path, end):
        leader = wire.Tenant(self.cluster, self.token["token"]).leader
        opened = leader.call(wire.OPEN, wire.text(path) + wire.numbers(0))
        _cluster, file = opened.number(), opened.number()
        state = leader.call(GET_CONSUMER, wire.numbers(file) + wire.text("job"))
        _exists, *handle = (state.number() for _ in range(4))
        leader.call(COMMIT_RANGE, wire.numbers(*handle, 0, end, 0) + wire.text("") + wire.numbers(0))


@pytest.mark.parametrize("shared", [False, True])
def test_only_its_own_token_runs_a_consumer_until_it_is_given_to_another(secured, path, shared):
    secured.run("append", path, input=b"a\nb\nc\n")
    owner, other = Reader(secured), Reader(secured)
    assert owner.take_one(path, shared) == [b"a"]
    for as_pool in [False, True]:
        with pytest.raises(tallyfs.Denied, match="another token"):
            other.take_one(path, as_pool)
    with pytest.raises(wire.Refused, match="another token"):
        other.commit_by_hand(path, 3)
    with secured.another_gateway() as gateway:
        bearer = {"Authorization": f"Bearer {other.token['token']}"}
        assert gateway.request("POST", f"/v1/consumers{path}?name=job", headers=bearer).status == 403
    assert owner.take_one(path, shared) == [b"b"]
    heir = Reader(secured).given(path)
    with pytest.raises(tallyfs.Denied, match="another token"):
        owner.take_one(path, shared)
    assert heir.take_one(path, shared) == [b"c"]


@pytest.mark.parametrize("command", ["consume job {} -- cat", "consumer seek job {} --to-end --create"])
def test_a_consumer_that_an_administrator_made_goes_only_to_the_token_that_it_is_given_to(secured, path, command):
    secured.run("append", path, input=b"a\n")
    secured.run(*(word.format(path) for word in command.split()))
    secured.run("append", path, input=b"b\n")
    with pytest.raises(tallyfs.Denied, match="consumer give"):
        Reader(secured).take_one(path)
    assert Reader(secured).given(path).take_one(path) == [b"b"]


def test_a_receipt_is_no_use_to_another_token(secured, path):
    secured.run("append", path, input=b"a\n")
    owner, other = ({"Authorization": f"Bearer {secured.token('read')['token']}"} for _ in range(2))
    with secured.another_gateway() as gateway:
        batch = gateway.request("POST", f"/v1/consumers{path}?name=job&shared=true&wait=10", headers=owner)
        url = f"/v1/batches/{batch.headers['Tallyfs-Receipt']}/"
        assert [gateway.request("POST", url + it, headers=other).status for it in ["renew", "release", "commit"]] == [403] * 3
        assert gateway.request("POST", url + "commit", headers=owner).status == 204


def test_no_commit_passes_records_that_have_yet_to_be_appended(secured, path):
    secured.run("append", path, input=b"a\nb\n")
    owner = Reader(secured)
    owner.take_one(path)
    with pytest.raises(wire.Refused, match="beyond the end"):
        owner.commit_by_hand(path, 3)
    owner.commit_by_hand(path, 2)
    secured.run("append", path, input=b"c\n")
    assert owner.take_one(path) == [b"c"]


def test_a_stranger_cant_take_a_consumer_whose_token_has_ended(secured, path):
    secured.run("append", path, input=b"a\nb\n")
    stranger, owner = Reader(secured), Reader(secured)
    owner.take_one(path)
    secured.run("token", "revoke", owner.token["id"])
    with pytest.raises(tallyfs.Denied):
        stranger.take_one(path)
    assert Reader(secured).given(path).take_one(path) == [b"b"]


@pytest.mark.parametrize("is_inherited", [True, False])
def test_a_token_that_has_its_consumers_is_not_given_a_strangers(secured, path, is_inherited):
    ours, theirs = f"{path}/ours", f"{path}/theirs"
    for file in [ours, theirs]:
        secured.run("append", file, input=b"a\nb\n")
    old, other, heir = Reader(secured), Reader(secured), Reader(secured)
    assert (old if is_inherited else heir).take_one(ours) == other.take_one(theirs) == [b"a"]
    heir.given(ours)
    with pytest.raises(subprocess.CalledProcessError):
        heir.given(path)
    assert other.take_one(theirs) == [b"b"]


def test_the_rest_of_a_tokens_consumers_can_be_given_after_some(secured, path):
    old, heir = Reader(secured), Reader(secured)
    for name in ["first", "rest"]:
        secured.run("append", f"{path}/{name}", input=b"a\nb\n")
        assert old.take_one(f"{path}/{name}") == [b"a"]
    assert heir.given(f"{path}/first").given(path).take_one(f"{path}/rest") == [b"b"]


def test_consumers_of_several_tokens_are_not_given_together(secured, path, capfd):
    ours, theirs, prepared = (f"{path}/{name}" for name in ["ours", "theirs", "prepared"])
    for file in [ours, theirs, prepared]:
        secured.run("append", file, input=b"a\nb\n")
    old, other, heir = Reader(secured), Reader(secured), Reader(secured)
    assert old.take_one(ours) == other.take_one(theirs) == [b"a"]
    with pytest.raises(subprocess.CalledProcessError):
        heir.given(path)
    refusal = capfd.readouterr().err
    assert other.take_one(theirs) == [b"b"]
    assert all(it in refusal for it in [ours, theirs, other.token["id"]])
    secured.run("rm", theirs)
    secured.run("consumer", "seek", "job", prepared, "--to-beginning", "--create")
    assert [heir.given(path).take_one(it) for it in [ours, prepared]] == [[b"b"], [b"a"]]
