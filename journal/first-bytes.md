# The first bytes of a cold night, and its small jobs

**Conclusion.** While eight or more small jobs wait, they go before the large ones, except for the one that can soonest fill the links. Simulated, their median falls from 15.9 to 13.3 s, and the night is 2% longer.
