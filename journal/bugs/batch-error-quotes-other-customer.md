# A lone GPU's error quoted one customer's task to another

Area: models. Status: fixed.

**Found by** a model testing hubs from outside.

**How it showed.** A model answered a batch with status 503 and the rows' tasks. One customer's status then had another's task.

**Cause.** Only a pod replaced the words of a batch's error.

**Fix.** They are replaced where every server takes a model's outputs, for any call of several rows.

**Test.** `test_the_error_of_a_lone_gpus_batch_quotes_no_customer_to_another`.
