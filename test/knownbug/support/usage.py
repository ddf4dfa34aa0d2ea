"""Measures the memory and CPU time of processes."""
import os
import re
from pathlib import Path


def get_memory_mib(pid: int, field: str = "VmHWM") -> int:
    """Returns a field of the process's status file, or 0 if the process has exited."""
    try:
        match = re.search(field + r":\s+(\d+)", Path(f"/proc/{pid}/status").read_text())
    except OSError:
        return 0
    return int(match[1]) // 1024 if match else 0


def get_cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")
