#!/usr/bin/env python3
"""Prints where the time of a fleet went, as Markdown tables.

Usage: time_report.py FILE.before...

The files are those that "host.sh sample" wrote on each host, each beside its FILE.after.
"""

import re
import sys
from collections import defaultdict
from pathlib import Path

Counters = dict[str, float]

CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")
TICKS_PER_SECOND = 100
BUCKET = re.compile(r'(?P<name>\w+_seconds)_bucket\{(?P<labels>.*?),?le="(?P<bound>[^"]+)"\}')


def read_counters(path: Path) -> Counters:
    counters: Counters = defaultdict(float)
    for line in path.read_text().splitlines():
        fields = line.replace(":", " ").split() if line.startswith("/proc") else line.split()
        if fields[0] in ("time", "process_ticks"):
            counters[fields[0]] = float(fields[1])
        elif fields[0] == "metric":
            counters[" ".join(fields[1:-1])] = float(fields[-1])
        elif fields[:2] == ["/proc/stat", "cpu"]:
            counters.update(zip(CPU_STATES, map(float, fields[2:])))
        elif fields[0] == "/proc/diskstats":
            counters[f"disk_ms {fields[3]}"] = float(fields[13])
        elif fields[0] == "/proc/net/dev" and fields[2].isdigit() and fields[1] != "lo":
            counters[f"sent_packets {fields[1]}"] = float(fields[11])
    return counters


def read_increase(before_path: Path) -> Counters:
    before, after = read_counters(before_path), read_counters(before_path.with_suffix(".after"))
    return defaultdict(float, {name: value - before[name] for name, value in after.items()})


def summarize_host(increase: Counters) -> Counters:
    def get_highest_rate(prefix: str) -> float:
        return max((value for name, value in increase.items() if name.startswith(prefix)), default=0) / increase["time"]

    percent = 100 / sum(increase[state] for state in CPU_STATES)
    idle_ticks = increase["idle"] + increase["iowait"]
    return {
        "photostore, cores": increase["process_ticks"] / TICKS_PER_SECOND / increase["time"],
        "photostore, %": increase["process_ticks"] * percent,
        "Other work, %": 100 - (idle_ticks + increase["steal"] + increase["process_ticks"]) * percent,
        "Stolen, %": increase["steal"] * percent,
        "Idle, %": idle_ticks * percent,
        "Disk busy, %": get_highest_rate("disk_ms") / 10,
        "Packets sent a second": get_highest_rate("sent_packets"),
    }


def format_spread(values: list[float]) -> str:
    """Returns the median, the 90th percentile and the maximum."""
    values = sorted(values)
    selected = (values[len(values) // 2], values[len(values) * 9 // 10], values[-1])
    return " / ".join(f"{value:,.{0 if values[-1] >= 20 else 1}f}" for value in selected)


def estimate_quantile(counts: dict[float, float], quantile: float) -> float:
    """Interpolates within the bucket that holds the quantile. counts maps upper bounds to cumulative counts."""
    rank, lower_bound, lower_count = quantile * counts[float("inf")], 0.0, 0.0
    for bound, count in sorted(counts.items()):
        if count >= rank and bound != float("inf"):
            return lower_bound + (bound - lower_bound) * (rank - lower_count) / (count - lower_count)
        if bound != float("inf"):
            lower_bound, lower_count = bound, count
    return lower_bound


def print_table(header: list[str], rows: list[list[str]]) -> None:
    for row in [header, ["---"] * len(header), *rows]:
        print(f"| {' | '.join(row)} |")
    print()


def print_hosts(increases: dict[str, list[Counters]]) -> None:
    summaries = {role: [summarize_host(host) for host in hosts] for role, hosts in increases.items()}
    columns = list(next(iter(summaries.values()))[0])
    print_table(["Role", "Hosts", *columns], [
        [role, str(len(hosts)), *(format_spread([host[column] for host in hosts]) for column in columns)]
        for role, hosts in summaries.items()
    ])


def print_durations(increases: dict[str, list[Counters]]) -> None:
    histograms: dict[str, list[dict[float, float]]] = defaultdict(list)
    for role, hosts in increases.items():
        for host in hosts:
            by_name: dict[str, dict[float, float]] = defaultdict(dict)
            for name, count in host.items():
                if match := BUCKET.fullmatch(name):
                    labels = " ".join(re.findall(r'"(.*?)"', match["labels"]))
                    by_name[f"{role}: {match['name'].removeprefix('photostore_')} {labels}"][float(match["bound"])] = count
            for name, counts in by_name.items():
                if counts[float("inf")] > 0:
                    histograms[name].append(counts)
    print_table(["Duration", "Samples", "p50, ms", "p99, ms"], [
        [name.strip(), f"{sum(counts[float('inf')] for counts in hosts):,.0f}",
         *(format_spread([1000 * estimate_quantile(counts, quantile) for counts in hosts]) for quantile in (0.5, 0.99))]
        for name, hosts in sorted(histograms.items())
    ])


def main() -> None:
    if len(sys.argv) < 2:
        sys.exit(__doc__)
    increases: dict[str, list[Counters]] = defaultdict(list)
    for path in map(Path, sys.argv[1:]):
        increases[path.name.split(".")[1]].append(read_increase(path))
    print("Each cell has the median host, the 90th percentile and the highest host.\n")
    print_hosts(increases)
    print_durations(increases)


if __name__ == "__main__":
    main()
