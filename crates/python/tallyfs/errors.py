"""What can go wrong, sorted by what the caller does next."""


class Error(Exception):
    """Anything that Tallyfs raises. Unless a subclass says otherwise, the same request gets the same answer."""


class Invalid(Error, ValueError):
    """A bad path, cursor or record."""


class AmbiguousOffset(Invalid):
    """The file was wide at that offset, so it can't mark how far a reader had got. Resume from a cursor."""


class WideFileWarning(UserWarning):
    """The file is or was wide, so its offsets aren't in order of time. A read from a cursor isn't warned."""


class NotFound(Error, FileNotFoundError):
    """There is no such file, or it has been removed."""


class Exists(Error, FileExistsError):
    """The name is taken."""


class Fenced(Error):
    """The consumer has since been opened by another process, moved or removed, so this one can commit nothing more."""


class ClaimLapsed(Error):
    """A pool's batch has gone to another worker. This worker can go on to its next batch."""


class Denied(Error, PermissionError):
    """The token is missing, has ended, or doesn't allow that."""


class Trimmed(Error):
    """That part of the file has been dropped."""


class Missed(Error):
    """Records have been put back behind this reader. Read once from its cursor with `allow_repeats` to get them."""


class Lost(Error):
    """An operator has accepted a loss of records. Make the same read once with `allow_gaps` to go on."""


class Unhealthy(Error):
    """The cluster can't do this now. Try again later."""


class Unreachable(Error, ConnectionError):
    """Nobody answered. Try again later."""


class Refused(Error):
    """The record isn't in the file, and never will be. Appending it again is safe."""


class Unknown(Error):
    """The append, rename or removal may have happened."""


class AppenderFailed(Error):
    """An earlier record of this appender failed, so this one wasn't queued. Open a new appender to go on."""
