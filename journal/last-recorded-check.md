# The last recorded check
