"""The bounds of a read by time."""

from datetime import date, datetime, timedelta, timezone

from .errors import Invalid

Time = str | datetime | date | timedelta | float


def window(since: Time | None, until: Time | None) -> dict[str, str]:
    """The bounds that were given, each as the text that the native half reads."""
    return {name: as_text(name, time) for name, time in [("since", since), ("until", until)] if time is not None}


def as_text(name: str, time: Time) -> str:
    try:
        if isinstance(time, str):
            return time
        if isinstance(time, datetime):
            return time.astimezone(timezone.utc).isoformat()
        if isinstance(time, date):
            return time.isoformat()
        if isinstance(time, timedelta):
            return (datetime.now(timezone.utc) - time).isoformat()
        if isinstance(time, int | float) and not isinstance(time, bool):
            return datetime.fromtimestamp(time, timezone.utc).isoformat()
    except (OverflowError, OSError, ValueError) as error:
        raise Invalid(f"{name}={time!r} isn't a time: {error}") from None
    raise Invalid(f"{name} must be a datetime, a date, a timedelta, seconds since 1970 or text such as '2h', and not {time!r}")
