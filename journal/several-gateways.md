# Several gateways for a link

## The question for separate machines

One machine cannot show a gateway's ceiling, since all its nodes share the same cores. Does a link of 2 Gbps carry 85% of what plain TCP does while data waits, once the lead shares it among gateways by itself?
Two sites of six machines of four cores are the smallest cluster that answers it: four pairs are needed to fill the link.
