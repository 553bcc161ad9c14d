"""Which promises each open bug breaks. None of those is ever reported as held, whatever the probes saw."""
import pathlib
import re

ROOT = pathlib.Path(__file__).resolve().parents[3]
BREAKS = {
    "H787": [67], "H820": [189], "W720": [27], "W722": [29, 138], "W830": [102],
    "H86": [82], "H107": [70], "H190": [77], "H191": [12], "H861": [67], "BP1": [67], "BP3": [67], "BP4": [117], "BX4": [89],
    "BH9": [12], "H98": [84],
    "W620": [140], "L18": [76], "L29": [76],
    "L210": [75], "W301": [25, 26], "W380": [140], "W440": [138], "W545b": [89],
    "W312": [103], "W423": [103], "W815": [103],
    "W760": [101], "H761": [101], "W810": [103], "W850": [103],
    "W840": [65], "W841": [27], "W842": [58],
    "H32": [67, 69], "H33": [77], "H38": [15], "H44": [117], "H54": [15], "H60": [14, 15], "H63": [67], "H126": [15],
    "H316": [12], "H317": [15], "H610": [72], "L803": [187], "X10": [89], "X11": [89],
}


def open_bugs():
    """The names of the bugs whose files the README or the known issues link to, and of the journal's rows that they cite."""
    text = (ROOT / "README.md").read_text() + (ROOT / "docs/known-issues.md").read_text()
    return sorted(set(re.findall(r"journal/bugs/([A-Z]\d+[a-z]?)-", text) + re.findall(r"\((B[A-Z]\d+)\)", text)))


def against(promise):
    return [bug for bug in open_bugs() if promise in BREAKS.get(bug, [])]


def is_named(promise):
    """Whether the known issues name it, as they do for a miss that was seen once and has no bug's file."""
    lists = re.findall(r"promises? ([\d, and]+)", (ROOT / "docs/known-issues.md").read_text())
    return str(promise) in re.findall(r"\d+", " ".join(lists))


def unmapped():
    """The open bugs that nobody has yet entered in BREAKS."""
    return [bug for bug in open_bugs() if bug not in BREAKS]
