# Making copies by key
