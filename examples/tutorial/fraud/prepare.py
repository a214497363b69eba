# /// script
# dependencies = ["scikit-learn==1.9.1", "pyarrow", "threadpoolctl"]
# ///
"""Trains a model on made-up parcels, writes a night of others for each site, and scores that night on this machine."""

import sys
from pathlib import Path

import joblib
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from sklearn.ensemble import HistGradientBoostingClassifier
from threadpoolctl import threadpool_limits

# So small a model gains nothing from threads, and on a busy machine those wait for each other for minutes.
threadpool_limits(1)
HERE, ROUTES = Path(__file__).parent, 4
ROWS = int(sys.argv[1]) if len(sys.argv) > 1 else 50_000
random = np.random.default_rng(1)


def parcels(count: int) -> np.ndarray:
    """Gives each parcel's grams and route."""
    return np.column_stack([random.lognormal(7, 1, count).astype(np.int64), random.integers(0, ROUTES, count)])


past = parcels(20_000)
was_fraud = random.random(len(past)) < 1 / (1 + np.exp(4 - past[:, 0] * (1 + past[:, 1]) / 5000))
model = HistGradientBoostingClassifier(max_iter=50, random_state=1).fit(past, was_fraud)
joblib.dump(model, HERE / "model.joblib")

night = {site: parcels(ROWS) for site in ("hamburg", "lagos", "osaka")}
for site, rows in night.items():
    (HERE / site).mkdir(exist_ok=True)
    pq.write_table(pa.table({"grams": rows[:, 0], "route": rows[:, 1]}), HERE / site / "parcels.parquet")

rows = np.concatenate(list(night.values()))
risk = model.predict_proba(rows)[:, 1]
lines = [f"{route},{(risk[rows[:, 1] == route] > 0.5).sum()},{risk[rows[:, 1] == route].max()}\n" for route in range(ROUTES)]
(HERE / "one-machine.csv").write_text("route,suspects,worst\n" + "".join(lines))
