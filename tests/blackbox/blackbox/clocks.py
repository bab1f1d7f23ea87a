"""Bounds each host's clock offset by timed requests to the client. No node takes part."""

from collections import defaultdict
from collections.abc import Iterator
from typing import NamedTuple

from .records import ClockReading

WINDOW_MS = 2000
MAX_WINDOW_ERROR_MS = 10
"""A window with a wider range is ignored: the client was busy throughout."""
MAX_ERROR_MS = 50
"""A wider range would hide violations, so it fails the run."""


class OffsetRange(NamedTuple):
    """Bounds on a host's clock minus the client's."""

    min_ms: int
    max_ms: int


def combine_readings(readings: list[ClockReading]) -> OffsetRange:
    """The client read its clock between the host's two readings. Each is truncated to 1 ms."""
    return OffsetRange(
        max(reading.sent_ms - reading.client_ms for reading in readings) - 1,
        min(reading.answered_ms - reading.client_ms for reading in readings) + 1,
    )


class ClockOffsets:
    def __init__(self, readings: list[ClockReading]) -> None:
        windows: defaultdict[int, defaultdict[int, list[ClockReading]]]
        windows = defaultdict(lambda: defaultdict(list))
        for reading in readings:
            windows[reading.host_index][reading.client_ms // WINDOW_MS].append(reading)
        self._readings = readings
        self._ranges: dict[int, dict[int, OffsetRange]] = {}
        for host_index, readings_by_window in windows.items():
            for window, window_readings in readings_by_window.items():
                offset = combine_readings(window_readings)
                if abs(offset.max_ms - offset.min_ms) <= MAX_WINDOW_ERROR_MS:
                    self._ranges.setdefault(host_index, {})[window] = offset
        self._cache: dict[tuple[int, int], OffsetRange] = {}

    def find_range(self, host_index: int, time_ms: int) -> OffsetRange:
        """Cover the nearest windows before and after `time_ms`, so that a drift lies within.

        Without separate hosts there are no readings, and the offset is 0.
        """
        if host_index not in self._ranges:
            return OffsetRange(0, 0)
        key = (host_index, window := time_ms // WINDOW_MS)
        if key not in self._cache:
            ranges = self._ranges[host_index]
            earlier = max((item for item in ranges if item < window), default=min(ranges))
            later = min((item for item in ranges if item > window), default=max(ranges))
            bounds = (*ranges[earlier], *ranges[later])
            self._cache[key] = OffsetRange(min(bounds), max(bounds))
        return self._cache[key]

    def list_errors(self, host_count: int) -> Iterator[str]:
        """Yield a message for each host whose offset `find_range` does not bound tightly."""
        errors = {
            host_index: f"has no clock readings with an error of at most {MAX_WINDOW_ERROR_MS} ms"
            for host_index in range(host_count)
            if host_index not in self._ranges
        }
        for reading in self._readings:
            assumed = self.find_range(reading.host_index, reading.client_ms)
            measured = combine_readings([reading])
            is_contradicted = measured.max_ms < assumed.min_ms or assumed.max_ms < measured.min_ms
            if is_contradicted or assumed.max_ms - assumed.min_ms > MAX_ERROR_MS:
                errors.setdefault(
                    reading.host_index,
                    f"has the clock offset {assumed} at {reading.client_ms}, expected a range of "
                    f"at most {MAX_ERROR_MS} ms that overlaps the reading {measured}",
                )
        for host_index, error in errors.items():
            yield f"host {host_index} {error}"

    def measure_max_error_ms(self) -> int:
        """Return the widest range that `find_range` has returned."""
        return max((item.max_ms - item.min_ms for item in self._cache.values()), default=0)
