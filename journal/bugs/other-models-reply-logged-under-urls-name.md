# Another KServe model's reply was logged under the URL's name

Area: models. Status: fixed.

**Found by** a model testing models and batches.

**How it showed.** A gateway sent some calls for `nav` to `nav-next`. Both were at version 1. A
robot pinned to `nav/1` drove 170 ticks on the canary's plans, logged as `nav/1`.

**Cause.** The server dropped the reply's `model_name`.

**Fix.** A reply that names another model than the URL does is logged under that model's name and
version. Refusing such replies would have ended every gateway that renames a model.

**Test.** `test_a_reply_of_another_model_is_logged_under_that_models_name`.
