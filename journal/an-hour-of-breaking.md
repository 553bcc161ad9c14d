# An hour of trying to break verdicts, seals and trims

The runs are under way. So far they have found [W1065](bugs/W1065-a-window-passed-a-lost-history.md).
