# The hard nights, change by change

The simulator played seeds 1 to 40 of each night. The medians went from 2.06, 1.79, 2.41, 2.15 and 1.63 to 1.78, 1.44, 1.81, 1.75 and 1.55.
