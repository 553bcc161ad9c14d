"""Which promises each open bug breaks. None of those is ever reported as held, whatever the probes saw."""
import pathlib
import re

ROOT = pathlib.Path(__file__).resolve().parents[3]
BREAKS = {
    "BH9": [12], "BP4": [117], "BX4": [89],
    "H32": [67, 69], "H33": [77], "H44": [117], "H54": [15], "H63": [67],
    "H98": [84], "H107": [70], "H1450": [12, 13], "H126": [15], "H190": [77, 156], "H317": [15],
    "H610": [72], "H787": [67], "H820": [189],
    "H970": [12, 186], "L803": [187], 
    "W440": [135, 138], "W1378": [213], "W1494": [95], "W920": [135],
    "W1352": [234], "W1353": [129],
    "H1510": [12, 77], "H1511": [196],
    "X10": [89], "X11": [89], "X1031": [156],
    "H1323": [77], "H1324": [12], "W1285": [92, 138, 200], "W1286": [135, 138], "W1287": [200], "W1304": [238], "W1322": [129],
    "W1471": [103, 124, 149], "H1472": [104], "H1532": [12], "H1533": [15], "H1535": [12], "W1534": [129], "W1503": [238], "L1502": [104], "W1520": [48, 135, 251],
}
# The known issues that have no bug's file. Each counts until it is taken out of here.
UNFILED = {
    "a restored lease that waits for its servers": [12],
    "slow scrubbing on a busy host": [78],
    "missed time limits on a starved machine": [12, 28, 29, 67, 89, 235],
    "a Kafka producer's old id under another token": [101],
    "an unacknowledged frame that rots after a power cut": [12, 67, 104],
    "clients that flood the coordinators of a slow leader": [12, 15],
    "a storm of connections when a rack dies": [12, 127],
    "a Kafka retry behind a gateway that was both cut off and paused": [238],
    "a forged Raft message": [90],
    "a wide file's cursor after a restore": [79],
    "no leases while the witnesses are down": [12],
    "a server that loses 1% of its packets": [116],
    "a caller that misses the replacement of every coordinator": [12],
    "init on a wiped coordinator with no peers": [74],
    "tokens without rate limits": [89],
    "a chunkserver's key that can falsify any file": [208],
}


def open_bugs():
    """The names of the bugs whose files the README or the known issues link to, and of the journal's rows that they cite."""
    text = (ROOT / "README.md").read_text() + (ROOT / "docs/known-issues.md").read_text()
    return sorted(set(re.findall(r"journal/bugs/([A-Z]\d+[a-z]?)-", text) + re.findall(r"\((B[A-Z]\d+)\)", text)))


def against(promise):
    filed = [bug for bug in open_bugs() if promise in BREAKS.get(bug, [])]
    return filed + [issue for issue, promises in UNFILED.items() if promise in promises]


def unmapped():
    """The open bugs that nobody has yet entered in BREAKS."""
    return [bug for bug in open_bugs() if bug not in BREAKS]
