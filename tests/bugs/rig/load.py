"""Stories that `duelcast load` plays on a fleet of its own."""

import json
import subprocess


def report_of(folder, scenario, *options, prefix=()):
    with open(f"{folder}/scenario.toml", "w") as file:
        file.write(scenario)
    load = ["build/duelcast", "load", file.name, "--local", "--data", f"{folder}/data", "--report", f"{folder}/report"]
    subprocess.run([*prefix, *load, *options], check=False)
    with open(f"{folder}/report") as file:
        return json.load(file)
