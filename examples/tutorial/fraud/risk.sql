CREATE FUNCTION risk(grams BIGINT, route INT) RETURNS DOUBLE LANGUAGE PYTHON
WITH (handler = 'score', environment = 'fraud-v3') AS $$
import joblib, numpy
model = joblib.load("model.joblib")
def score(grams, route):
    return model.predict_proba(numpy.column_stack([grams, route]))[:, 1]
$$
