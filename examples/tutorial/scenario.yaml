# The cluster of docs/tutorial.md. It begins with no data: the tutorial loads it.
sites:
  - {name: hamburg, nodes: 1}
  - {name: lagos, nodes: 3}
  - {name: osaka, nodes: 1}
links:
  - {between: [hamburg, lagos], mbps: 40, rtt_ms: 120}
  - {between: [hamburg, osaka], mbps: 1000, rtt_ms: 200}
  - {between: [lagos, osaka], mbps: 100, rtt_ms: 240}
