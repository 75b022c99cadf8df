# Where the time goes

## The first question

`storm-day` has been played at a fiftieth of its size, where no queue forms. Its scale 1 needs over 100 GB of disk and about 150 cores, so one machine cannot answer this:
with 100 million records, 150,000 reconnects and a silent site, what do the servers spend the worst minute on, and who waits longest?

Six nodes hold 63,000 live tablets, and the whole fleet is known to fail on that alone. So this first run has 60,000 live tablets, and all the rest of the scenario.
The smallest cluster for it is ten servers, three network machines, twenty-two for the tablets and a lead.
