# Runs of CI
