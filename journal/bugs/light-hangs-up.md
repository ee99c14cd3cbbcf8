# N62: a light reader with a closed output hung up after an alert

**Found by** a model testing the guards.

**How it showed.** The run ended 16 s after a long alert, and never in silence.

**Cause.** A failure to print `Current` or `CutOff` ended the run, and under light reads both follow what came.

**Fix.** Only a failure to print a page ends it. Alerts that could not be printed are left to the next run.

**Cost.** A run without `--json` whose output has closed goes on until it is stopped.

**Test.** `a_light_reader_outlasts_its_output_and_the_next_run_announces_what_it_could_not`.
