repo:
  namespace: tidelock
