"""Plot the per-second series of a `logkv bench --json` report, or the columns of a CSV file.

    python tools/plot.py report.json --output stall.png \
        --panel "Tail, records" cluster.tail_record_count --log-panel "Get, ms" get.p99_ms=p99
    python tools/plot.py scaling.csv --output scaling.png --panel "Gets/s" measured linear
"""

import argparse
import csv
import json
import math
import sys
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple

from matplotlib.axes import Axes
from matplotlib.figure import Figure
from matplotlib.ticker import EngFormatter, FuncFormatter, NullFormatter

FIGURE_WIDTH_INCHES = 8.0
PANEL_HEIGHT_INCHES = 1.9
DOTS_PER_INCH = 90
MAX_MARKED_POINT_COUNT = 16


class Table(NamedTuple):
    """Columns of equal length, with NaN for an absent value, and the x value of each event."""

    x_label: str
    x_values: list[float]
    columns: dict[str, list[float]]
    events: list[tuple[float, str]]


class Panel(NamedTuple):
    """One pair of axes. Each curve is `COLUMN` or `COLUMN=LEGEND`."""

    y_label: str
    curves: list[str]
    is_logarithmic: bool


def flatten_numbers(name: str, value: Any) -> Iterator[tuple[str, float]]:
    """Yield each number in `value` with its dotted path, which starts with `name`."""
    if isinstance(value, dict):
        for key, child in value.items():
            yield from flatten_numbers(f"{name}.{key}", child)
    elif isinstance(value, int | float):
        yield name, value


def read_report(path: Path) -> Table:
    """Return the columns `OPERATION.FIELD` of `series` and `cluster.FIELD` of the samples."""
    report = json.loads(path.read_text(encoding="utf-8-sig"))
    second_count = math.ceil(report["duration_s"])
    columns: dict[str, list[float]] = {}
    for operation, series in report["series"].items():
        for field, values in series.items():
            # A second without a success has a percentile of 0, which is not a latency.
            columns[f"{operation}.{field}"] = [
                math.nan if field.endswith("_ms") and success_count == 0 else value
                for value, success_count in zip(values, series["success_count"], strict=True)
            ]
    for sample in (report["cluster"] or {}).get("samples", [])[:second_count]:
        for name, value in flatten_numbers("cluster", sample):
            columns.setdefault(name, [math.nan] * second_count)[sample["second"]] = value
    events = [(fault["offset_us"] / 1e6, fault["action"]) for fault in report["faults"]]
    return Table("Second", list(range(second_count)), columns, events)


def read_csv(path: Path) -> Table:
    """Return the columns of a file with a header row. The first column has the x values."""
    with path.open(newline="", encoding="utf-8-sig") as file:
        header, *rows = (row for row in csv.reader(file) if row)
    columns = {
        name.strip(): [float(cell) if cell.strip() else math.nan for cell in cells]
        for name, *cells in zip(header, *rows, strict=True)
    }
    x_label = header[0].strip()
    return Table(x_label, columns.pop(x_label), columns, [])


def draw_panel(axes: Axes, table: Table, panel: Panel) -> None:
    """Draw the curves of `panel`, and a vertical line for each event."""
    marker = "o" if len(table.x_values) <= MAX_MARKED_POINT_COUNT else ""
    for curve in panel.curves:
        name, _, legend = curve.partition("=")
        if name not in table.columns:
            raise ValueError(f"no column {name!r}; the columns are {', '.join(table.columns)}")
        axes.plot(table.x_values, table.columns[name], label=legend or name, marker=marker)
    for x_value, _ in table.events:
        axes.axvline(x_value, color="gray", linestyle=":", linewidth=1)
    if panel.is_logarithmic:
        axes.set_yscale("log", nonpositive="mask")
        axes.yaxis.set_minor_formatter(NullFormatter())
    else:
        axes.set_ylim(bottom=0)
    has_large_values = axes.get_ylim()[1] >= 50_000
    axes.yaxis.set_major_formatter(
        EngFormatter() if has_large_values else FuncFormatter(lambda value, _: f"{value:g}")
    )
    axes.set_ylabel(panel.y_label)
    axes.grid(alpha=0.3)
    if len(panel.curves) > 1:
        axes.legend(fontsize="small", loc="upper left", bbox_to_anchor=(1, 1), frameon=False)


def draw_figure(table: Table, panels: Sequence[Panel], title: str, is_x_log: bool) -> Figure:
    """Return `panels` in one column with a shared x axis."""
    size_inches = (FIGURE_WIDTH_INCHES, 1 + PANEL_HEIGHT_INCHES * len(panels))
    figure = Figure(figsize=size_inches, dpi=DOTS_PER_INCH, layout="constrained")
    figure.subplots(len(panels), sharex=True)
    for axes, panel in zip(figure.axes, panels, strict=True):
        draw_panel(axes, table, panel)
    top_axes, bottom_axes = figure.axes[0], figure.axes[-1]
    for x_value, label in table.events:
        transform = top_axes.get_xaxis_transform()
        top_axes.text(x_value, 1.02, label, transform=transform, ha="center", fontsize="small")
    if is_x_log:
        bottom_axes.set_xscale("log")
        bottom_axes.set_xticks(table.x_values, [f"{value:,g}" for value in table.x_values])
        bottom_axes.set_xticks([], minor=True)
    bottom_axes.set_xlabel(table.x_label)
    figure.suptitle(title)
    return figure


class AppendPanel(argparse.Action):
    """Collects `--panel` and `--log-panel` in the order of the command line."""

    def __call__(
        self, parser: argparse.ArgumentParser, namespace: Any, values: Any, option: Any = None
    ) -> None:
        """Append one `Panel` to `namespace.panels`."""
        y_label, *curves = values
        if not curves:
            parser.error(f"{option} {y_label!r} needs at least one column after its label")
        namespace.panels = [*namespace.panels, Panel(y_label, curves, self.const)]


def parse_arguments(arguments: Sequence[str]) -> argparse.Namespace:
    """Parse the command line."""
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("input", type=Path, help="a .json report, or a CSV file")
    parser.add_argument("--output", type=Path, required=True, help="a .png or .svg file")
    parser.add_argument("--title", default="")
    parser.add_argument("--log-x", action="store_true", help="use a logarithmic x axis")
    for option, scale in [("--panel", "linear"), ("--log-panel", "logarithmic")]:
        parser.add_argument(
            option,
            action=AppendPanel,
            const=scale == "logarithmic",
            dest="panels",
            default=[],
            nargs="+",
            metavar=("LABEL", "COLUMN[=LEGEND]"),
            help=f"add a panel with a {scale} y axis",
        )
    parser.add_argument(
        "--event",
        action="append",
        default=[],
        metavar="X=LABEL",
        help="draw a vertical line; replaces the faults of a report",
    )
    options = parser.parse_args(arguments)
    if not options.panels:
        parser.error("at least one --panel or --log-panel is required")
    return options


def write_plot(arguments: Sequence[str]) -> None:
    """Write the image that the command line `arguments` describe."""
    options = parse_arguments(arguments)
    try:
        read_table = read_report if options.input.suffix.lower() == ".json" else read_csv
        table = read_table(options.input)
        events = [event.partition("=") for event in options.event]
        table = table._replace(events=[(float(x), label) for x, _, label in events] or table.events)
        draw_figure(table, options.panels, options.title, options.log_x).savefig(options.output)
    except (OSError, ValueError) as error:
        sys.exit(f"cannot plot {options.input}: {error}")


if __name__ == "__main__":
    write_plot(sys.argv[1:])
