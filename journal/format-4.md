# Format 4
